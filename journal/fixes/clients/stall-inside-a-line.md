# A request that stalled inside a line never timed out

A model tester of the clients stalled 18 connections 250 kB into an inline command. They were open after 190 s, and their buffers made a large write `BUSY` on a node of 100 MB. An inline write was applied after 55 s of silence.

**Cause.** The stall timer and the arrival tracker took a positive count of argument bytes to mean "inside a command". That count is 0 in an inline command, in the first headers of an array and in a skipped command.
HTTP had the second fault too: Beast reads a whole header in one operation, so the tracker saw no silence in it.

**Fix.** Both use `RespParser::IsInsideCommand`. `ReadHeader` feeds the HTTP parser one read at a time.

**Tests.** `RespConnectionTest.ClosesARequestThatStallsOutsideAnArgument` and `test_requests_with_a_long_silence_inside_a_line_are_refused`.

**Cost.** None known.
