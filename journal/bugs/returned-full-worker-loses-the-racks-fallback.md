# A worker that returned with a full disk cost its rack the fallback

**Found by.** A model that tested [the fix for a rack that is off](cramped-job-lets-go-the-save-of-a-rack-that-is-off.md) from outside.
The model that made that fix had suspected it.

**How it showed.** One worker of that rack came back with a full disk while the other rack was cramped. The fallback was "left to the
workers that are down", which had too little of it without that one. The other rack was then lost, and with it the job.

**Cause.** Setting a fallback aside deletes it from every worker that is up, also from one that its rack needs.

**Fix.** A fallback that has survived a rack, and does not on the workers that are up, is not set aside while one of those has files of
it and shares a rack with a worker that is down. That does not apply if the workers that are down are known to have all of it.

**Test.** The third case of `RackIsOff.AFallbackThatWasRepairedWithoutItStaysThereThoughSavesLackRoom`.

**Cost.** In that state, saves that lack room wait until there is some, or the rack is whole. Workers without rack labels are not covered.
