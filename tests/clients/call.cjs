// Makes one call with a JavaScript SDK and prints its result: node call.cjs SDK METHOD JSON_ARGUMENTS
const { promisify } = require("node:util");
const [sdk, method, options] = process.argv.slice(2);
const { INTAKE, TOKEN } = process.env;
if (new URL(INTAKE).hostname !== "127.0.0.1") throw new Error("INTAKE must be on loopback");

const apis = {
  fastly() {
    const Fastly = require("fastly");
    const client = Fastly.ApiClient.instance;
    // This SDK ignores basePath: each call passes Fastly's own address as the last argument.
    const buildUrl = client.buildUrl.bind(client);
    client.buildUrl = (path, parameters, reserved) => buildUrl(path, parameters, reserved, INTAKE);
    client.authenticate(TOKEN);
    return new Fastly.PurgeApi();
  },
  // Only its purge of a URL, which goes to the site. Its other calls have Fastly's address built in.
  "fastly-purge"() {
    const client = new (require("fastly-purge"))();
    return {
      url({ url, softPurge }) {
        if (new URL(url).hostname !== "127.0.0.1") throw new Error("the site must be on loopback");
        return promisify(client.url).call(client, url, { softPurge });
      },
    };
  },
  cloudflare() {
    const { Cloudflare } = require("cloudflare");
    return new Cloudflare({ apiToken: TOKEN, baseURL: `${INTAKE}/client/v4` }).cache;
  },
  cloudfront() {
    const sdk = require("@aws-sdk/client-cloudfront");
    const credentials = { accessKeyId: "any", secretAccessKey: "any", sessionToken: TOKEN };
    const client = new sdk.CloudFront({ endpoint: INTAKE, region: "us-east-1", credentials });
    const waiter = { client, minDelay: 0.05, maxDelay: 0.2, maxWaitTime: 60 };
    client.wait = (input) => sdk.waitUntilInvalidationCompleted(waiter, input).then(() => ({}));
    return client;
  },
};

apis[sdk]()[method](JSON.parse(options)).then(
  (result) => console.log(JSON.stringify(result)),
  (error) => {
    const refused = error.$metadata ? error.name : (error.status ?? error.statusCode ?? String(error.error ?? error));
    console.log(JSON.stringify({ refused }));
  },
);
