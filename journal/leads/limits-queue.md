# The stated limits of the queue and of slow machines

Each was asked whether it admits a loss, a wrong answer or a hang under default settings.

| Limit | Finding |
| --- | --- |
| A job changes its layout by itself, and becomes another realisation | None of the three. It changes only at a save, after every step that was shown, and `lineages` records it. With too few machines the only other course is to stand still, which `layout` chooses |
| A queued job's wait has no bound | A job need not say how long it will run, and none is stopped but for one that it overtook, so no bound exists. That nothing else keeps a job waiting is what the queue's schedules check |
| A job that is submitted before a loss is noticed may be accepted | No fix is possible: until then a silent machine cannot be told from a paused one. The job waits, and says for what |
| A job may start on fewer workers, or shrink to three quarters | `status` warns, and it grows back. The schedules check that |
| A pause may take 50 s to show, and a hang 45 s | Both are bounded. Shorter limits would end attempts for slow steps and for freezes that must be harmless |
| A job can pause for room later, and a full disk can hold it still for 10 minutes | Other programs' files cannot be foreseen. It says why, keeps its save, and goes on by itself |
| Eight crashes in a row make a job `failed` | It keeps its save, and `resume` tries again. Trying for ever would hold its workers |
| Recovery times hold for one fault at a time, with a spare and no overload | Without those the job takes longer, or pauses and says why. An overloaded leader did give up sound workers, which is [fixed](../bugs/heartbeats-overrun-a-small-leader.md) |
| Brief freezes stop the whole job, and moving many machines took up to 20 s | Time alone. Every step needs every rank |
| A slow machine is missed if all cores are busy, and a sound link is blamed if all are full | The first is fixed. The second costs time, or a change of layout as in the first row, and [no fix is possible](../bugs/slow-machines-are-sometimes-misjudged.md) |
| The coordinators' disks are not checked for room | Fixed: [jobs save and wait](../room-for-records.md) before most are full |
| A job that has shrunk twice in an hour does not grow back | It does once the earlier of the two is an hour old |
