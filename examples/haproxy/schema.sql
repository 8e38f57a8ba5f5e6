-- Each deploy of a site raises its generation.
CREATE TABLE IF NOT EXISTS sites (
    host TEXT PRIMARY KEY,
    backend TEXT NOT NULL,
    generation INTEGER NOT NULL
);

-- The proxies that serve. A deploy waits for each of them.
CREATE TABLE IF NOT EXISTS proxies (name TEXT PRIMARY KEY);

-- The generation of each site that each proxy routes to.
CREATE TABLE IF NOT EXISTS applied (
    host TEXT,
    proxy TEXT,
    generation INTEGER NOT NULL,
    PRIMARY KEY (host, proxy)
);
