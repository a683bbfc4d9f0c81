// Runs the suite's tests, and prints their results as its own client does.
//
// That client starts a hundred at once. Many need a hit on a copy that is fresh for 2 s, and on a busy machine the
// others' requests take longer than that. So here a test starts only when the earlier ones have ended or are pausing.
import { createRequire } from 'node:module'
import { setTimeout as sleep } from 'node:timers/promises'
import { testsOf } from './tests.mjs'

const [suite, base] = process.argv.slice(2)
const { default: fetch } = await import(createRequire(`${suite}/`).resolve('node-fetch'))
const config = await import(`${suite}/client/config.mjs`)
const { makeCacheTest, testResults } = await import(`${suite}/client/test.mjs`)

let inFlight = 0
config.setBaseUrl(base)
config.setFetch((...request) => {
  inFlight++
  return fetch(...request).finally(() => inFlight--)
})

const started = []
for (const test of await testsOf(suite)) {
  started.push(makeCacheTest(test))
  do await sleep(1); while (inFlight)
}
await Promise.all(started)
console.log(JSON.stringify(testResults, null, 2))
