-- Never asks for a page twice.
local threads, page = 0, 0

function setup(thread)
  threads = threads + 1
  thread:set("folder", threads)
end

function request()
  page = page + 1
  return wrk.format("GET", "/" .. folder .. "/" .. page, { Host = "127.0.0.1" })
end
