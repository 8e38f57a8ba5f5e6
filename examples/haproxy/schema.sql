-- Each deploy of a site adds a row, and the site goes where its greatest (generation, backend) says.
-- So every node orders two deploys alike, and a proxy that changes nodes never goes back.
-- An empty backend takes the site out.
CREATE TABLE IF NOT EXISTS sites (
    host TEXT,
    generation INTEGER,
    backend TEXT,
    PRIMARY KEY (host, generation, backend)
);

-- The proxies that serve. A deploy waits for each of them.
CREATE TABLE IF NOT EXISTS proxies (name TEXT PRIMARY KEY);

-- The deploy of each site that each proxy routes to.
CREATE TABLE IF NOT EXISTS applied (
    host TEXT,
    proxy TEXT,
    generation INTEGER NOT NULL,
    backend TEXT NOT NULL,
    PRIMARY KEY (host, proxy)
);
