# `rent` and `rent ` both paid

**Found by** a model that read the known caveats.

**How it showed.** A name that had picked up a space, or a script's carriage return, was a new name.

**Cause.** Names are compared byte for byte, and must stay so.

**Fix.** `transfer`, `submit` and the orders refuse a new name that begins or ends with a space or a character that does not show. One that
has been used still gets its first result: advice to take the space out would pay it again.

**Test.** `a_new_name_with_a_space_at_its_end_pays_nothing_and_an_old_one_keeps_its_result`.

**Cost.** The libraries still take any name.
