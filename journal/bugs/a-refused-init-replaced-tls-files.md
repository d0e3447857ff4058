# A refused `init` had already replaced a validator's TLS key and its lists

**Found by** a model testing on real processes. Release 0.7.0 has the bug too.

**How it showed.** A validator ran with its settings under another name than `config.toml`, and `init` was run on its folder again by mistake. The command failed,
but `api.key` and `api.pem` were new and `readers.pem` was empty. The validator took them up, so other members' clients lost it, and the old key was gone.

**Cause.** `init` wrote the client folder, the genesis and the credentials before it looked at the mark and the data. With `--replace` it never looked, so it also kept
the mark by which a mistaken plain `init` had claimed that the validator never voted.

**Fix.** Plain `init` now takes the data folder first, and holds its lock until the settings are written. `init --replace` refuses a folder that has a mark.

**An idea that was dropped.** Keeping any credentials that exist would have saved the key. But a set-up that was cut short and run again with another `--address` would then keep a certificate for the wrong host.

**Test.** `a_used_folder_whose_settings_have_moved_is_refused_and_keeps_its_keys`.

**Cost.** `init --replace` no longer takes a folder that has been set up before. The manual always asked for a new one.
