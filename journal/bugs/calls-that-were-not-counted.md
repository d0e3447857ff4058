# One client's calls held gigabytes that the cap did not count

**Found by** a model that tested the memory cap of 0.5.0 with one admitted connection.

| It sent | Resident memory grew by | Cause |
|---|---|---|
| Unfinished health checks of 4 MiB | 340 MiB | Only the validator's own service had a limit on requests, but the meter assumed it of all. |
| Long symbols to reflection, reading no reply | Up to 4 GB | The error repeats the symbol, and waits in the library's queue. |
| `Witness` with a long challenge, in an outage | 545 MiB | A request's charge ended once it was decoded. |
| `GetOldNames` with 125,000 empty names, in an outage | 1.8 GB | The call waited for peers before it counted the names, each twenty times its size on the wire. |

**Fix.** The meter, which every call passes, now limits a request's length itself, and charges it until the call ends. Health and reflection get 512 bytes, and
a call of reflection is charged for the replies that its library may queue. The three requests with a list are counted and charged in one place, before anything waits.

**Not built.** Charging every request for the most that it could decode to would take 10 MiB for each of 256 KiB. A list is still decoded before it is counted, but
nothing waits in between, so only one for each thread is held.

**A wrong guess.** Reflection was expected to answer a long request with `OUT_OF_RANGE`. Its library ends the stream as if all were well.

**Cost.** One connection can have about 60 of the largest submissions waiting in separate `Submit` calls before it is told `busy`. Streams are as they were.

**Tests.** In the gateway's `guards.rs`: `health_and_reflection_end_a_long_request_as_soon_as_it_is_announced`,
`requests_that_wait_for_their_answers_make_only_that_connection_busy` and `too_long_a_list_is_refused_before_its_call_waits`.
