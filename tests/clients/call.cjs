// Makes one call with a JavaScript SDK and prints its result: node call.cjs SDK METHOD JSON_ARGUMENTS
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
  cloudflare() {
    const { Cloudflare } = require("cloudflare");
    return new Cloudflare({ apiToken: TOKEN, baseURL: `${INTAKE}/client/v4` }).cache;
  },
};

apis[sdk]()[method](JSON.parse(options)).then(
  (result) => console.log(JSON.stringify(result)),
  (error) => console.log(JSON.stringify({ refused: error.status ?? String(error.error ?? error) })),
);
