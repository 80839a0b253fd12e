# `accept-loss` with no option deleted saves or not, by what the leader remembered

**Seen.** By reading `Timeline::objection`. An order without `--delete-saves` or `--keep-saves` deleted saves if this leader had
advised no wait, and was the first since the restore or had shown the administrator its complaint. So a monitoring script that
used the administrator's token could turn an order to end a wait into one that deleted.

**Cause.** The rule kept scripts of 0.4.0 working, which had no option. It inferred what the sender meant from what the sender might have read.

**Fix.** An order deletes only if it says so. `has_appealed_`, `has_warned_` and the request's `was_warned` are gone.

**Test.** `Timeline.AnOrderThatDoesNotSaySoDeletesNothing`. Five older tests deleted saves with the bare order, and now give the option.
