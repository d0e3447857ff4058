# A new machine believed the first peers that it heard

**Found by** models that read the code for [copies of a given-up chain](a-copy-of-a-given-up-chain.md) and for [bugs of long service](four-bugs-of-long-service.md).

**How it showed.** A machine without a checkpoint copied a given-up chain on a liar's word, or on a client's draft of a decision. Thieves of the founding keys could pose as its peers. Both worked although an honest validator was within reach.

**Cause.** It began as soon as enough peers had spoken, and an honest one may dial a second later. It also asked for later keys only if a peer's own key was unknown. Once thieves had proved a chain to it, it refused the honest validators unheard.

**Fix.** The four rules of `flow/newcomer.rs`. It listens for 3 s, asks every peer in an unknown era for its handoffs, and takes later keys. If it sees two chains that old keys could have parted, it copies neither.
A validator that it refuses proves its chain in a notice, which used to be given only for a recovery. A laggard that knows later keys also ignores a recovery that only the replaced ones vouch for.

**Tests.** `a_new_machine_hears_the_one_honest_peer_before_it_copies_a_given_up_chain`, the three after it, and `a_machine_that_goes_by_forged_keys_is_shown_the_true_chain_without_a_link`. No test has thieves on real processes.

**What failed.** In the simulator the machine listened again after each snapshot, while its peers pruned the next blocks. A node tells its new engine that the process is the same, and the simulator did not. It does now.

The wait between two chains first lapsed after 10 s. A model that tested it paused the honest peer, and the machine copied the forgery. It now lasts until a restart or a decision.

**Cost.** An empty or restored disk starts up to 3 s later. Thieves of a quorum of old keys can hold a machine up until it gets a checkpoint. A validator whose dials fail over keys sends its handoffs every 2 s.

**What cannot be fixed.** Suppose that no honest, current validator is heard. The machine has only the genesis, and gets exactly the messages of a true network in which the silent validators are down. There it must join, or a lost disk and one
dead peer would cost a seat for good. So it joins here too, and any longer wait only moves the limit. Nor can it choose between two chains that it is shown, since each is the other's forgery in some run.
`known_bug_a_liar_that_attests_a_given_up_chain_has_a_new_machine_copy_it` and `known_bug_a_new_machine_that_hears_only_thieves_copies_their_chain` are expected to fail.
