// A login service whose sessions are in connect-redis or Keyv. It prints its HTTP port.
const [framework, redisPort] = process.argv.slice(2);
const url = `redis://127.0.0.1:${redisPort}`;
const app = require('express')();

async function useConnectRedis() {
  const {RedisStore} = require('connect-redis');
  const client = await require('redis').createClient({url}).connect();
  const store = new RedisStore({client});
  app.use(require('express-session')({store, secret: 'test', resave: false, saveUninitialized: false}));
  app.get('/login/:user/:seconds', (request, response, next) => {
    request.session.user = request.params.user;
    request.session.cookie.maxAge = 1000 * request.params.seconds;
    request.session.save(error => (error ? next(error) : response.send('ok')));
  });
  app.get('/user', (request, response) => response.send(request.session.user ?? 'none'));
  app.get('/logout', (request, response, next) =>
    request.session.destroy(error => (error ? next(error) : response.send('ok'))));
}

async function useKeyv() {
  const keyv = require('@keyv/redis').createKeyv(url, {throwOnErrors: true});
  app.get('/login/:user/:seconds', async (request, response) => {
    const cookie = `id=${require('crypto').randomUUID()}`;
    await keyv.set(cookie, request.params.user, 1000 * request.params.seconds);
    response.set('Set-Cookie', cookie).send('ok');
  });
  app.get('/user', async (request, response) => response.send((await keyv.get(request.headers.cookie)) ?? 'none'));
  app.get('/logout', async (request, response) =>
    response.send((await keyv.delete(request.headers.cookie)) ? 'ok' : 'absent'));
}

(framework === 'keyv' ? useKeyv() : useConnectRedis()).then(() => {
  const server = app.listen(0, '127.0.0.1', () => console.log(String(server.address().port)));
});
