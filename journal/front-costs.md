# What a gateway pays, and when it says no

**A front that is late admits requests only as others end.** Bare text is written from a template, a busy coordinator gathers later tokens for 20 ms, and all open streams share one row of usage.
