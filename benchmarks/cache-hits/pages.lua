-- Asks for pages at random. The requests are made beforehand, so that wrk is not the limit.
local requests = {}
local threads = 0

function setup(thread)
  threads = threads + 1
  thread:set("seed", threads)
end

function init(args)
  math.randomseed(seed)
  local headers = { ["User-Agent"] = "wrk", Accept = "*/*" }
  for page = 1, tonumber(args[1]) do
    requests[page] = wrk.format("GET", "/pages/" .. (page - 1), headers)
  end
end

function request()
  return requests[math.random(#requests)]
end

function done(summary, latency)
  local errors = summary.errors
  local failed = errors.connect + errors.read + errors.write + errors.status + errors.timeout
  print(summary.requests, summary.duration, latency:percentile(99), failed)
end
