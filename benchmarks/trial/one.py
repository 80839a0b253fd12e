"""one.py NEW OLD: on one core, each variant once in a random order. Prints ms a step of the stages and the correction."""
import json, os, random, subprocess, sys, tempfile
new, old = sys.argv[1:3]
cases = {'nat': ('0.7392, 2.0, 0.3366', '96, 512, 90', 0.011), 'big': ('0.9856, 2.0, 0.516', '128, 512, 138', 0.005)}
variants = [('old', old, 1370), ('new', new, 1370), ('s700', new, 700), ('s490', new, 490), ('s300', new, 300)]
out = {}
for name, (size, cells, dt) in cases.items():
    with tempfile.NamedTemporaryFile('w', suffix='.toml') as f:
        f.write(f'name = "t"\n[grid]\nsize = [{size}]\ncells = [{cells}]\nstretch = "natural"\n[flow]\nre_bulk = 20000\n[initial]\nkind = "synthetic"\n[time]\nend_time = 400.0\ndt = {dt}\n[solver]\nprecision = "mixed"\n'); f.flush()
        for v, program, slot in random.sample(variants, len(variants)):
            r = json.loads(subprocess.run([program, 'bench', f.name, '--threads', '1', '--warm-up', '3', '--steps', '20', '--json'], env={**os.environ, 'SLOT': str(slot)}, capture_output=True).stdout)
            out[f'{name} {v}'] = [round(1e3 * p['working']['mean'], 1) for k in ('stages', 'correction') for p in r['phases'] if p['name'] == k]
print(json.dumps(out, sort_keys=True))
