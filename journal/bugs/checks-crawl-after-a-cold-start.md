# Checks crawl after a cold start of 10,000 workers

**Seen.** Protection was not back 90 s after every worker had restarted.

**Cause.** The repairer has a budget of work for each tick. A survey of 10,000 unchecked shards cost twice that, so each survey was followed by one shard's check.
Each shard was also charged for a plan that it did not need.

**Fix.** An inspection may always do three times its survey's work, and later ticks pay for it. A shard that lacks nothing gets no plan.

**Test.** `Scale.FourThousandShardsAreSoonCheckedAfterAPowerCut`.
