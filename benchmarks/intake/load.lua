-- For wrk: sends the requests in a file in turn, and prints the totals as JSON.
-- Arguments: the file, whose requests end in a zero byte, and the pause between requests in milliseconds.
local requests, last = {}, 0

function init(args)
  for request in io.open(args[1]):read("*a"):gmatch("[^%z]+") do
    requests[#requests + 1] = request
  end
  if args[2] ~= "0" then
    delay = function() return tonumber(args[2]) end
  end
end

function request()
  last = last % #requests + 1
  return requests[last]
end

function done(summary, latency)
  local errors = summary.errors
  print(string.format(
    '{"saved": %d, "refused": %d, "broken": %d, "seconds": %f, "p50_ms": %f, "p99_ms": %f}',
    summary.requests - errors.status, errors.status, errors.connect + errors.read + errors.write + errors.timeout,
    summary.duration / 1e6, latency:percentile(50) / 1e3, latency:percentile(99) / 1e3))
end
