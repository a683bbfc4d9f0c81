"""What keys for the beginnings of names cost a hit. One cache holds the same pages under each design."""

import argparse
import os
import random
import re
import subprocess
import sys
from pathlib import Path

from agent import HERE, ORIGIN, Rig, origin_requests, write_nginx
from compare import start, start_larkspur

DESIGNS, PAGES = ["folder", "ladder", "single"], 50_000
LUA = (HERE / "pages.lua").read_text()
larkspur, work, name = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]
words = sorted(set(re.findall(r"\b[a-z]{3,8}\b", (HERE / "../../README.md").read_text())))
random.seed(1)
names = [f"{random.choice(words)}-{random.choice(words)}-{number}.html" for number in range(PAGES)]
(work / "names").write_text("\n".join(names))
lua = LUA.replace("for page = 1, tonumber(args[1]) do", f'for name in io.lines("{work}/names") do')
lua = lua.replace("requests[page]", "requests[#requests + 1]").replace("(page - 1)", 'args[1] .. "/" .. name')
(work / "fill.lua").write_text(
    lua.replace("requests[math.random(#requests)]", "next_one()")
    + "local at = 0\nfunction next_one() at = at + 1; return requests[at % #requests + 1] end\n"
    + "local got = 0\nfunction response() got = got + 1; if got > #requests + 200 then os.exit() end end\n"
)
if name == "edge":
    cores = sorted(os.sched_getaffinity(0), reverse=True)
    start(cores[2:], *write_nginx(work / "origin", ORIGIN.replace("BODY", "x" * 1024), None, 1))
    cache, reader = start_larkspur(larkspur, work, cores[:1], cores[2:]), cores[1]
else:
    args = argparse.Namespace(larkspur=larkspur, work=work, cores=1, bytes=1024, pages=3 * PAGES, caches=[f"{name}+agent"])
    rig = Rig(args)
    [cache], reader = rig.start_caches().values(), rig.readers[0]


def wrk(script: str, design: str, length: str) -> str:
    command = f"taskset -c {reader} wrk -t1 -c8 -d{length} -s {work}/{script} http://127.0.0.1:{cache.port} -- {design}"
    return subprocess.run(command.split(), capture_output=True, text=True, check=False).stdout


for design in DESIGNS * 2:
    wrk("fill.lua", design, "60")
# A shared machine's speed wanders, so the designs take turns of 20 ms.
(work / "turns.lua").write_text(
    """
local ffi = require("ffi")
ffi.cdef("int clock_gettime(int, long *);")
local time, designs, requests = ffi.new("long[2]"), { "folder", "ladder", "single" }, { {}, {}, {} }
counts = { 0, 0, 0 }
function setup(thread) only = thread end
function init(args)
  for name in io.lines(args[1]) do
    for index, design in ipairs(designs) do table.insert(requests[index], wrk.format("GET", "/pages/" .. design .. "/" .. name)) end
  end
end
function request()
  ffi.C.clock_gettime(1, time)
  local turn = ({ 1, 2, 3, 1, 3, 2 })[(tonumber(time[0]) * 50 + math.floor(tonumber(time[1]) / 2e7)) % 6 + 1]
  counts[turn] = counts[turn] + 1
  return requests[turn][math.random(#requests[turn])]
end
function done() print(unpack(only:get("counts"))) end
"""
)
for _ in range(3):
    fetches = origin_requests()
    folder, *others = map(int, wrk("turns.lua", f"{work}/names", "24").splitlines()[-1].split())
    changes = (f"{design} {100 * (hits / folder - 1):+.1f}%" for design, hits in zip(DESIGNS[1:], others, strict=True))
    print(f"{name}: {folder // 8:,} hits/s,", *changes, origin_requests() - fetches - 1, "misses", flush=True)
