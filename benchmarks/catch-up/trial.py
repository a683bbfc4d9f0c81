#!/usr/bin/env python3
"""trial.py BINARY SCENARIO WORLD SERVERS SEED [NAME=VALUE...]: one catch-up, and where its seconds and cores went."""
import json, os, shutil, subprocess, sys, tempfile
from collections import Counter, defaultdict
from datetime import datetime
from pathlib import Path

binary, scenario, world, servers, seed, *knobs = sys.argv[1:]
folder = Path(os.environ.get("KEEP") or tempfile.mkdtemp())
env = os.environ | dict(k.split("=") for k in knobs)
done = subprocess.run([binary, "bench", scenario, "--world", world, "--servers", servers, "--seed", seed, "--settle", "1", "--json", "--dir", str(folder / "run")], env=env, capture_output=True, text=True)
try:
    r = json.loads(done.stdout)
except ValueError:
    sys.exit(done.stderr[-1500:])
(folder / "report.json").write_text(done.stdout)
def section(f):
    try: f()
    except Exception as e: print(f.__name__, repr(e))
heal = 0
@section
def head():
    global heal
    p = r["phases"]["catch-up"]; heal = p["from_s"]
    m = r.get("harness", r); m = (m.get("machine_load") or r["machine_load"])[0]
    print(*knobs, "seed", seed, "catch-up", r["catch_up_s"], "miss", r["servers_missing_promise"], "failed", [k for k, v in r["checks"].items() if v["violations"]],
      "eu p95", p["region"]["p95"], "else", p["elsewhere"]["p95"], "worst", r["worst_server_ms"]["p95"], r["worst_server_ms"]["p99.9"], "stolen", m["stolen_percent"])
def q(v): 
    v = sorted(v); return "/".join(f"{v[int(f * (len(v) - 1))]:.1f}" for f in (0, .1, .5, .9, 1))
@section
def logs():
    ends = []
    spans, sums = defaultdict(list), defaultdict(Counter)
    for path in folder.rglob("output.log"):
        last = {}; best = None
        for line in path.read_text().splitlines():
            try: e = json.loads(line)
            except ValueError: continue
            if "host_kb" in e and e["city_kb"] + e["logs_kb"] + e["host_kb"] + e["feeders_kb"] > last.get("all", 0): last = e | {"all": e["city_kb"] + e["logs_kb"] + e["host_kb"] + e["feeders_kb"]}
            if e.get("took_ms", 0) > max(700, best[0] if best else 0) and e.get("topic") == "catch_up": best = (e["took_ms"], datetime.fromisoformat(e["timestamp"]).timestamp())
        if best and last.get("all", 0) > 5000:
            kind = "intake" if "intake" in path.parent.name else "edge"
            if kind == "edge": ends.append((best[1], path))
            spans[kind].append((best[1] - best[0] / 1e3, best[1]))
            sums[kind].update({k: v for k, v in last.items() if k.endswith("_kb") or k in ("out_of_turn", "moved", "failed")})
    zero = max(e for _, e in spans["edge"]) - r["catch_up_s"]
    for kind, v in spans.items():
        print(kind, len(v), "began", q(b - zero for b, _ in v), "ended", q(e - zero for _, e in v), " ".join(f"{k[:4]} {n // len(v) // (1000 if k.endswith('kb') else 1)}" for k, n in sums[kind].items()))
    for end, path in sorted(ends)[:-3:-1]:
        out, stalls = [], []
        for line in path.read_text().splitlines():
            if line.startswith("STALL"): stalls.append(line[6:]); continue
            try: e = json.loads(line)
            except ValueError: continue
            at = datetime.fromisoformat(e["timestamp"]).timestamp()
            if "host_kb" in e and end - 2.6 < at < end + .3:
                out.append((f"[{len(stalls)}x {stalls[-1]}] " if stalls else "") + f"{at - zero:.1f} w{e['wanted']} o{e['offered']} f{e['fetching']} {e['slowest_ms']}ms h{e['host_kb'] // 1000} F{e['feeders_kb'] // 1000} x{e['failed']} m{e['moved']}")
            if "host_kb" in e: stalls = []
        print(path.parent.name, f"{end - zero:.1f}:", "; ".join(out)[-520:])
@section
def cores():
    rows = [json.loads(l) for l in next(folder.rglob("seconds.jsonl")).read_text().splitlines()]
    by = defaultdict(Counter); work = defaultdict(Counter); nodes = defaultdict(set)
    end = heal + int(r["catch_up_s"] or 10) + 1
    for row in rows:
        s = row["second"]
        for t in row["threads"]:
            name = t["name"] if t["name"] in ("bulk", "protocol") else "rest"
            by[("i-" if row["role"] == "intake" else "") + name][s] += t["cpu_percent"] / 100
            if name == "bulk": by["bulk-wait"][s] += t["waiting_percent"] / 100
            if heal <= s <= end: work[row["role"]][name] += t["cpu_percent"] * 10
        if heal <= s <= end:
            nodes[row["role"]].add(row["node"])
            work[row["role"]].update({k: v for k, v in row["work"].items() if "bulk" in k})
        if heal + 2 <= s < heal + 5: work[row["role"]].update({k: v / 3 for k, v in row["work"].items() if "protocol" in k})
    for name, v in [it for it in sorted(by.items()) if it[0] in ("bulk", "protocol")]:
        print(name, " ".join(f"{v[s]:.1f}" for s in range(heal, end + 1)))
    for role in ("leaf",):
        w = work[role]; n = len(nodes[role]) or 1
        print(role, n, " ".join(f"{k.replace('protocol', 'p').replace('bulk', 'b').replace('received','r').replace('datagram','dg')} {v / n:.0f}" for k, v in sorted(w.items()) if k in ("bulk", "protocol", "rest") or k.replace(".", "_").replace("protocol_", "").replace("bulk_", "") in ("turn", "received_datagram", "sent_train", "signature_check")))
if not os.environ.get("KEEP"): shutil.rmtree(folder)
