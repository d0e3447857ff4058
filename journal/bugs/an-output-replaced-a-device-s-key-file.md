# An output file replaced a device's key file

**Found by** a model that tested release 0.7.0 on real processes.

**How it showed.** `--key payer.key --receipt payer.key` replaced the key's URI with a receipt. The file of the PIN was replaced likewise.

**Cause.** A key was known only as hexadecimal digits or PEM.

**Fix.** A file that holds a PKCS#11 URI is precious too, and so is any file from which the command has read a PIN.

**What was weighed or tried.** The first version checked only when the output is reserved, which is before the keys are opened. So the check runs again at the end, where it costs the receipt's file and keeps the PIN.

**Test.** `no_output_replaces_a_devices_key_file_or_pin_and_a_key_that_never_signs_is_refused_for_good`. It failed for the PIN under the first version. For the key's file, only the tester's script was seen to fail.

**Cost.** None.
