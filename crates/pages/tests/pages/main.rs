mod cases;
mod random;
mod twins;
