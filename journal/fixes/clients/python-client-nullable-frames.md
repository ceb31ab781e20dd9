# The Python client refused frames of nullable columns

**Found by** a model tester of the clients.

**Symptom.** A pandas frame of `Float32` or Arrow columns without any missing value was refused with "has dtype object".

**Cause.** NumPy converts such a frame to a matrix of objects, and the client unpacked only a single column of objects.

**Fix.** Each component is checked and converted. A missing one, or one that is no number, is refused with its row and column.

**Test.** `test_frame_of_nullable_components`. **Cost.** One Python step and 8 bytes per component of such a frame.
