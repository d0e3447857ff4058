# A refused `init` had already replaced a validator's TLS key and its lists

**Found by** a model testing on real processes. Release 0.7.0 has the bug too.

**How it showed.** A validator ran with its settings under another name than `config.toml`, and `init` was run on its folder again by mistake. The command failed,
but `api.key` and `api.pem` were new and `readers.pem` was empty. The validator took them up, so other members' clients lost it, and the old key was gone.

**Cause.** `init` wrote the client folder, the genesis and the credentials before it looked at the mark and the data. With `--replace` it never looked, so it also kept
the mark by which a mistaken plain `init` had claimed that the validator never voted.

**Fix.** Plain `init` now takes the data folder first, and holds its lock until the settings are written. `init --replace` refuses a folder that has a mark.

**Wrong guess.** That the mark always tells a used folder. A second tester moved it with `mark_folder`, and `init --replace` took the key again. So `init` now also keeps credentials
that are whole, by the rule that `member apply` already had. We had first dropped that idea, for the cost below.

**Test.** `a_used_folder_whose_settings_have_moved_is_refused_and_keeps_its_keys`.

**Cost.** `init --replace` no longer takes a folder that has been set up before. The manual always asked for a new one. A set-up that is cut short just before its last file, and run again with another `--address`, keeps a certificate for the first host until `keygen --api-tls` replaces it.
