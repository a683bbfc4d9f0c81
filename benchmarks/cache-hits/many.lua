-- Asks for pages at random, or with `once` for each in turn, from a given first, and then ends the process.
local threads = 0

function setup(thread)
  threads = threads + 1
  thread:set("seed", threads)
end

function init(args)
  math.randomseed(seed)
  pages, once, sent = tonumber(args[1]), args[2] == "once", 0
  first = tonumber(args[3] or 0)
end

function request()
  sent = sent + 1
  -- The extra reads give the last replies time to come.
  if once and sent > pages + 5000 then os.exit(0) end
  local page = once and first + sent % pages or math.random(pages) - 1
  return "GET /pages/" .. page .. " HTTP/1.1\r\nHost: 127.0.0.1\r\nUser-Agent: wrk\r\nAccept: */*\r\n\r\n"
end

function done(summary)
  local errors = summary.errors
  print(summary.requests, summary.duration, errors.connect + errors.read + errors.write + errors.status + errors.timeout)
end
