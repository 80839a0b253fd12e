# Going back after an amendment deleted sound planes

**Found by.** A model that read the new fallback, and tried to break it on real clusters.

**How it showed.** A job recorded a plane, was amended to record none, and finished with weak saves. Its worker was then
off for 25 s. The job went back to its fallback, recorded those steps with the new output, and the old planes were
deleted. The export gave no warning. 78634f5 would have waited, so my fix had caused this.

**Cause.** I had seen the case, and wrongly thought that it arose only once the data was gone for good. But a job also
goes back while machines are merely away.

**Fix.** A fallback is marked once no attempt would record its steps as they were recorded. The job then waits for its
machines. Only `resume --new-realisation` makes it go on from the fallback, with a break, and whatever is left of the
old output stays. The testing model's second case, in which the worker never returns, therefore needs that order.

**Test.** `WeakSaves.AfterAChangeOfOutputOnlyAUserCanMakeTheJobGoBack`.

**Cost.** Such a job does not recover by itself.
