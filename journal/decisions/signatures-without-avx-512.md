# Signatures without AVX-512

**The problem.** On 49 machines with 8 cores of AMD Zen 3, which has AVX2 but no AVX-512, the night stopped at 56,000 transfers a second. The three verifier threads
were full, and took 2.3 cores. That is 41 µs for each committed transfer, which includes the copies that impatient clients sent. A third of the consensus thread also went on signatures.
Commonware's library has no code for AVX2, and falls back to plain 64-bit arithmetic.

**The options.** These are microseconds for each signature on two such machines, with five threads running, as the mean of 250 ms. The last two columns are
the batch equation written out on `curve25519-dalek`, which is what `ed25519-zebra` does.

| Signatures | Distinct keys | Commonware | With AVX2 | With AVX2, and keys kept decompressed |
|---|---|---|---|---|
| 1 | 1 | 56, 79 | 60, 64 | 57, 65 |
| 4 | 4 | 82, 94 | 35, 41 | 25, 30 |
| 19 | 19 | 58, 58 | 30, 32 | 24, 27 |
| 256 | 256 | 31, 32 | 26, 27 | 20, 23 |
| 128 | 50 | 27, 29 | 21, 22 | 19, 20 |
| 256 | 90 | 23, 28 | 17, 18 | 17, 19 |
| 2,048 | 20 | 14, 16 | 12, 13 | 13, 13 |

**The choice.** A processor with AVX2 and without IFMA uses `ed25519-zebra`, which the tests already used as their second opinion. It halves the cost of a certificate, and saves about
a quarter on the night's batches. Validators with different processors must never disagree, so every edge case in the tests now goes through both libraries.
The default number of verifiers follows the cores, and is five on eight.

- Keeping keys decompressed would save under a tenth on the night's batches, and would need a batch equation of our own.
- A backend with four signatures in four AVX2 lanes might be twice as quick again, by counting instructions. No library has one, and we do not write field arithmetic.
