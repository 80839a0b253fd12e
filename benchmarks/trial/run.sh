#!/bin/bash
# run.sh NEW OLD: the tiles' depth, on 32 cores.
OLD=$(realpath "$2"); M=$(realpath "$1"); cd "$(dirname "$0")"; D=$(mktemp -d)
c() { printf 'name = "t"\n[grid]\nsize = [%s]\ncells = [%s]\nstretch = "natural"\n[flow]\nre_bulk = %s\n[initial]\nkind = "synthetic"\n[time]\nend_time = 400.0\n%s\n[solver]\nprecision = "mixed"\n' "$2" "$3" "$4" "$5" > $D/$1.toml; }
c n32 "5.9136, 2.0, 1.3464" "768, 512, 360" 20000 "dt = 0.011"
c n4 "1.4784, 2.0, 0.6732" "192, 512, 180" 20000 "dt = 0.011"
c b32 "1.88496, 2.0, 0.50178" "1024, 512, 552" 20000 "dt = 0.002"
lscpu | grep -E 'Model name|L2|L3|Thread'
t() { echo -n "$1 $2: "; env $2 $M bench $D/$1.toml --workers 32 --layout 8x4 --threads 1 --warm-up 4 --steps 12 --json | python3 -c "
import json,sys,statistics as s
r=json.load(sys.stdin); print(round(1e3*s.median(r['step_seconds'])),{p['name']:round(1e3*p['working']['mean']) for p in r['phases'] if p['working']['mean']>.004})"; }
for k in 1 2; do
  M=$OLD t n32 OLD=1; for v in SLOT=1370 SLOT=490 SLOT=260; do t n32 $v; done; M=$OLD t b32 OLD=1
  for v in SLOT=1370 SLOT=700 SLOT=390; do t b32 $v; done
done
B=512 N=24 python3 prof.py 0-31 "$M $D/n32.toml --workers 32 --layout 8x4"
B=512 N=24 python3 prof.py 0-31 "$M $D/n4.toml --workers 4 --layout 2x2"
