mod cases;
mod random;
mod subtrees;
mod twins;
