# A decision on a half-sealed loss counts a validator whose key that loss takes away

**Found by** a model that tested [what a loss keeps](a-loss-gave-authority-back.md) on real processes. No release had it.

**How it showed.** A loss that kept the new key of validator 3 was half sealed, and validator 2 died. The other three decided again with their old keys. `recover submit` ended in `unknown`, and nobody voted.

**Cause.** The second decision leaves the key out, but its base still applies it. The commands do not see the base's salvage, since headers lack it.

**Fix.** None has been tried yet.

**Test.** None yet. The steps need the validators' links to be cut while the first decision is submitted.
